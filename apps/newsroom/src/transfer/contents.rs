//! What one upload sends: a file, what a pipe gave, or a tar archive of several. Any part of it can be read again.

use std::fs::{File, Metadata};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};

use alibi_base::system::{self, AtOffset};
use alibi_base::{BadInput, Home, Identity, files};
use alibi_parcel::{EMPTY_PIPE, OwnKey, Sources, name_as_text};
use alibi_protocol::upload::{MAX_FILE_BYTES, Manifest, measure};
use alibi_stream::keyed::Key;

/// Stands for standard input.
const DASH: &str = "-";
const STDIN: &str = "/dev/stdin";
const BLOCK_BYTES: u64 = 512;
/// The start of the year 2000. An archive shows no time or owner of hers, so the same files always make the same one.
const ARCHIVE_TIME_S: u64 = 946_684_800;

/// Its parts, each after the offset at which it ends. No archive is ever written out.
#[derive(Default)]
pub struct Contents(Vec<(u64, Part)>);

enum Part {
    Bytes(Vec<u8>),
    Zeros,
    File(File),
    /// An archive may have more files than a process can keep open.
    Path(PathBuf),
    /// What came from a pipe, in a file with no name. Its key never reaches a disk.
    Spooled(PathBuf, File, Key),
}

impl Contents {
    /// Reads all of it, for its hash and to see that it lacks her `key`. A pipe's bytes wait in the folder `spool`.
    pub fn read(paths: &[PathBuf], home: &Home, key: &Identity, spool: &Path) -> Result<(Self, Manifest), BadInput> {
        let paths = Vec::from_iter(paths.iter().map(|path| if path == DASH { STDIN.into() } else { path.clone() }));
        let mut contents = Self::default();
        let name = match &paths[..] {
            [path] if !path.is_dir() => {
                contents.add_alone(path, spool).map_err(|why| files::blame(path, why))?;
                name_as_text(path.file_name().unwrap_or_default())
            }
            _ => contents.add_archive(&Sources::gather_for_archive(&paths, home)?, paths.len() == 1, spool)?,
        };
        if contents.size() > MAX_FILE_BYTES {
            return Err(files::blame(&paths[0], format!("one upload holds at most {MAX_FILE_BYTES} bytes; split it")));
        }
        let mut reader = Reader { contents: &contents, offset: 0, path: &paths[0] };
        let measured = measure(OwnKey::new(key, home).guard(&mut reader));
        let (size, sha256) =
            measured.map_err(|why| why.downcast().unwrap_or_else(|why| files::blame(reader.path, why)))?;
        Ok((contents, Manifest { name, size, sha256 }))
    }

    pub fn read_exact_at(&self, mut bytes: &mut [u8], mut offset: u64) -> io::Result<()> {
        while !bytes.is_empty() {
            let place = self.place_of(offset);
            let (end, part) = self.0.get(place).ok_or(io::ErrorKind::UnexpectedEof)?;
            let within = offset - self.0[..place].last().map_or(0, |(start, _)| *start);
            let (own, rest) = bytes.split_at_mut((end - offset).min(bytes.len() as u64) as usize);
            match part {
                Part::Bytes(all) => own.copy_from_slice(&all[within as usize..][..own.len()]),
                Part::Zeros => own.fill(0),
                Part::File(file) => file.read_exact_at(own, within)?,
                Part::Path(path) => File::open(path)
                    .and_then(|file| file.read_exact_at(own, within))
                    .map_err(|why| io::Error::other(files::blame(path, why)))?,
                Part::Spooled(_, file, key) => file.read_exact_at(own, within).map(|()| key.apply(within, own))?,
            }
            (offset, bytes) = (offset + own.len() as u64, rest);
        }
        Ok(())
    }

    fn place_of(&self, offset: u64) -> usize {
        self.0.partition_point(|(end, _)| *end <= offset)
    }

    fn size(&self) -> u64 {
        self.0.last().map_or(0, |(end, _)| *end)
    }

    fn add(&mut self, (size, part): (u64, Part)) {
        self.0.push((self.size() + size, part));
    }

    fn add_alone(&mut self, path: &Path, spool: &Path) -> io::Result<()> {
        // Standard input may be a socket, or a file of which some is read already.
        let part = match (path != STDIN).then(|| path.metadata()).transpose()? {
            None => drain(system::stdin()?, path, spool)?,
            Some(about) if is_as_long_as_said(path, &about)? => (about.len(), Part::File(File::open(path)?)),
            Some(about) if about.is_file() || system::is_pipe(&about) => drain(File::open(path)?, path, spool)?,
            Some(_) => return Err(io::Error::other("it is not a plain file, a folder or a pipe")),
        };
        self.add(part);
        Ok(())
    }

    /// Returns its name, which is its folder's if it has only that.
    fn add_archive(&mut self, sources: &Sources, is_one_folder: bool, spool: &Path) -> Result<String, BadInput> {
        for (inside, path) in sources.files() {
            self.add_entry(inside, path, spool).map_err(|why| files::blame(path, why))?;
        }
        self.add((2 * BLOCK_BYTES, Part::Zeros));
        let folder = sources.files().next().and_then(|(inside, _)| inside.split('/').next()).filter(|_| is_one_folder);
        Ok(format!("{}.tar", folder.unwrap_or("files")))
    }

    fn add_entry(&mut self, inside: &str, path: &Path, spool: &Path) -> io::Result<()> {
        let about = path.metadata()?;
        let (size, part) = if is_as_long_as_said(path, &about)? {
            (about.len(), Part::Path(path.into()))
        } else {
            drain(File::open(path)?, path, spool)?
        };
        // A header holds 100 bytes of a path. With no type, some readers take it for a folder's if those end in a slash.
        let headers = headers(inside, size, inside[..inside.floor_char_boundary(100)].ends_with('/'))?;
        self.add((headers.len() as u64, Part::Bytes(headers)));
        self.add((size, part));
        self.add((size.next_multiple_of(BLOCK_BYTES) - size, Part::Zeros));
        Ok(())
    }
}

fn headers(inside: &str, size: u64, is_typed: bool) -> io::Result<Vec<u8>> {
    let (mut header, mut archive) = (tar::Header::new_gnu(), tar::Builder::new(Vec::new()));
    if is_typed {
        header.set_entry_type(tar::EntryType::Regular);
    }
    header.set_size(size);
    header.set_mode(0o644);
    header.set_uid(0);
    header.set_gid(0);
    header.set_mtime(ARCHIVE_TIME_S);
    archive.append_data(&mut header, inside, io::empty())?;
    Ok(std::mem::take(archive.get_mut()))
}

/// Some file systems give a file's size as 0. Such a file is read as a pipe is.
fn is_as_long_as_said(path: &Path, about: &Metadata) -> io::Result<bool> {
    Ok(about.is_file() && File::open(path)?.read_at(&mut [0], about.len())? == 0)
}

/// Reads a pipe to its end, or to just past the limit.
fn drain(pipe: File, path: &Path, spool: &Path) -> io::Result<(u64, Part)> {
    let no_room = |why| io::Error::other(format!("its bytes cannot wait in {}: {why}", spool.display()));
    let mut pipe = BufReader::with_capacity(1 << 16, pipe.take(MAX_FILE_BYTES + 1));
    let (mut file, key, mut size) = (tempfile::tempfile_in(spool).map_err(no_room)?, Key::fresh(), 0);
    loop {
        let mut bytes = pipe.fill_buf()?.to_vec();
        match (bytes.len(), size) {
            (0, 0) => return Err(io::Error::other(EMPTY_PIPE)),
            (0, _) => return Ok((size, Part::Spooled(path.into(), file, key))),
            (count, _) => pipe.consume(count),
        }
        key.apply(size, &mut bytes);
        file.write_all(&bytes).map_err(no_room)?;
        size += bytes.len() as u64;
    }
}

/// Reads from one part at a time.
struct Reader<'a> {
    contents: &'a Contents,
    offset: u64,
    /// The file to blame for what was last read.
    path: &'a Path,
}

impl Read for Reader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some((end, part)) = self.contents.0.get(self.contents.place_of(self.offset)) else { return Ok(0) };
        if let Part::Path(path) | Part::Spooled(path, ..) = part {
            self.path = path;
        }
        let count = (end - self.offset).min(buffer.len() as u64);
        self.contents.read_exact_at(&mut buffer[..count as usize], self.offset)?;
        self.offset += count;
        Ok(count as usize)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::fd::AsRawFd;

    use super::*;

    /// Its name, and its bytes as they are read in pieces from the last to the first.
    fn read(folder: &Path, paths: &[&str]) -> Result<(String, Vec<u8>), BadInput> {
        let paths = Vec::from_iter(paths.iter().map(|path| folder.join(path)));
        let (contents, manifest) =
            Contents::read(&paths, &Home::new(folder.join("home")), &Identity::from_seed([1; 32]), folder)?;
        let mut bytes = vec![1; manifest.size as usize];
        for (place, piece) in bytes.chunks_mut(333).enumerate().rev() {
            contents.read_exact_at(piece, 333 * place as u64).unwrap();
        }
        assert_eq!(measure(&bytes[..]).unwrap().1, manifest.sha256);
        Ok((manifest.name, bytes))
    }

    fn unpack(archive: &[u8]) -> Vec<(String, String)> {
        let entry =
            |entry: tar::Entry<_>| (entry.path().unwrap().display().to_string(), io::read_to_string(entry).unwrap());
        tar::Archive::new(archive).entries().unwrap().map(|it| entry(it.unwrap())).collect()
    }

    /// Its path, which lasts as long as the other value.
    fn pipe(text: String) -> (String, io::PipeReader) {
        let (reader, mut writer) = io::pipe().unwrap();
        std::thread::spawn(move || writer.write_all(text.as_bytes()));
        (format!("/dev/fd/{}", reader.as_raw_fd()), reader)
    }

    #[test]
    fn a_folder_is_an_archive_that_is_the_same_whenever_its_files_were_written() {
        let (folder, long) = (tempfile::tempdir().unwrap(), format!("photos/año/{}", "ж".repeat(120)));
        let files = [(long, 70_001), ("photos/b".into(), 512), ("photos/empty".into(), 0)];
        let files = files.map(|(path, size)| (path, "abcdefg".chars().cycle().take(size).collect::<String>()));
        fs::create_dir_all(folder.path().join("photos/año")).unwrap();
        files.iter().for_each(|(path, text)| fs::write(folder.path().join(path), text).unwrap());
        let (name, archive) = read(folder.path(), &["photos"]).unwrap();
        assert!(name == "photos.tar" && unpack(&archive) == files);
        File::open(folder.path().join("photos/b")).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        assert!(read(folder.path(), &["photos/año/.."]).unwrap() == (name, archive));
    }

    #[test]
    fn a_file_whose_size_reads_as_nothing_is_sent_whole() {
        let (folder, path) = (tempfile::tempdir().unwrap(), "/proc/version");
        let text = fs::read_to_string(path).unwrap();
        assert_eq!(read(folder.path(), &[path]).unwrap().1, text.as_bytes());
        assert_eq!(unpack(&read(folder.path(), &[path, path]).unwrap().1)[1].1, text);
    }

    #[test]
    fn no_header_of_an_archive_reads_as_a_folders() {
        let (folder, name) = (tempfile::tempdir().unwrap(), |bytes| "a".repeat(bytes));
        for (bytes, file) in [(99, "note"), (98, "жук")] {
            let inside = folder.path().join(name(bytes));
            fs::create_dir(&inside).and_then(|()| fs::write(inside.join(file), "text")).unwrap();
            let archive = read(folder.path(), &[&name(bytes)]).unwrap().1;
            let header = tar::Archive::new(&archive[..]).entries().unwrap().next().unwrap().unwrap().header().clone();
            assert!(header.path_bytes().ends_with(b"/") && header.as_old().linkflag == *b"0");
        }
    }

    #[test]
    fn a_pipe_is_taken_alone_or_beside_files_unless_it_is_empty() {
        let (folder, text) = (tempfile::tempdir().unwrap(), "a secret ".repeat(30_000));
        let [alone, beside, empty] = [text.clone(), text.clone(), String::new()].map(pipe);
        assert!(read(folder.path(), &[&alone.0]).unwrap().1 == text.as_bytes());
        fs::write(folder.path().join("a.txt"), "a").unwrap();
        let (name, archive) = read(folder.path(), &["a.txt", "a.txt", &beside.0]).unwrap();
        let entries = unpack(&archive);
        assert!(name == "files.tar" && entries[1] == ("a (2).txt".into(), "a".into()) && entries[2].1 == text);
        assert!(read(folder.path(), &[&empty.0]).unwrap_err().0.contains("nothing came"));
        assert!(read(folder.path(), &["/dev/zero"]).unwrap_err().0.contains("not a plain file"));
    }
}
