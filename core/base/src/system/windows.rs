//! Windows. Who may read a file is set by a list of users, and what is open or locked hinders other programs.
#![expect(unsafe_code, reason = "no well-kept library offers access lists, locks on a range or named events safely")]

use std::fs::{self, File, Metadata, OpenOptions, TryLockError};
use std::io::{self, ErrorKind};
use std::os::windows::fs::{FileExt, OpenOptionsExt};
use std::os::windows::io::{AsHandle, AsRawHandle, FromRawHandle, OwnedHandle};
use std::path::Path;
use std::ptr::{null, null_mut};
use std::time::{Duration, Instant};

use winapi_util::file::information;
use windows_sys::Win32::Foundation::{
    ERROR_ACCESS_DENIED, ERROR_ALREADY_EXISTS, ERROR_CRC, ERROR_DATA_CHECKSUM_ERROR, ERROR_INVALID_FUNCTION,
    ERROR_LOCK_VIOLATION, ERROR_NOT_SUPPORTED, ERROR_SHARING_VIOLATION,
};
use windows_sys::Win32::Security::{
    ACL, ACL_REVISION, AddAccessAllowedAceEx, CONTAINER_INHERIT_ACE, DACL_SECURITY_INFORMATION, GetTokenInformation,
    InitializeAcl, InitializeSecurityDescriptor, OBJECT_INHERIT_ACE, SE_DACL_PROTECTED, SECURITY_DESCRIPTOR,
    SetKernelObjectSecurity, SetSecurityDescriptorControl, SetSecurityDescriptorDacl, TOKEN_QUERY, TOKEN_USER,
    TokenUser,
};
use windows_sys::Win32::Storage::FileSystem::{
    FILE_ALL_ACCESS, FILE_APPEND_DATA, FILE_FLAG_BACKUP_SEMANTICS, FILE_READ_ATTRIBUTES, LockFile, READ_CONTROL,
    WRITE_DAC,
};
use windows_sys::Win32::System::Threading::{CreateEventW, GetCurrentProcess, OpenProcessToken};

const RENAMING_PATIENCE: Duration = Duration::from_secs(10);
const DESCRIPTOR_REVISION: u32 = 1;
const POLL: Duration = Duration::from_millis(10);

/// An event that is named after the file's number. It exists for as long as some process has it open.
pub type Hold = OwnedHandle;

pub fn open_private(options: &mut OpenOptions, path: &Path) -> io::Result<File> {
    let file = options.open(path)?;
    if file.metadata()?.len() == 0 {
        restrict(path, 0)?;
    }
    Ok(file)
}

/// A copy takes the list of the folder that it is put in.
pub fn is_private(_: &File) -> bool {
    false
}

pub fn link_count(file: &File) -> io::Result<u64> {
    Ok(information(file)?.number_of_links())
}

pub fn drive_of(path: &Path) -> io::Result<u64> {
    Ok(information(open(path, FILE_READ_ATTRIBUTES)?)?.volume_serial_number())
}

pub fn is_program(path: &Path) -> bool {
    path.extension().is_some_and(|ending| ["exe", "bat", "cmd"].iter().any(|known| ending.eq_ignore_ascii_case(known)))
}

pub fn check_writable(folder: &Path) -> io::Result<()> {
    open(folder, FILE_APPEND_DATA).map(drop)
}

pub fn is_bad_sector(why: &io::Error) -> bool {
    is_among(why, [ERROR_CRC, ERROR_DATA_CHECKSUM_ERROR])
}

pub fn is_pipe(_: &Metadata) -> bool {
    false
}

pub fn stdin() -> io::Result<File> {
    Ok(io::stdin().as_handle().try_clone_to_owned()?.into())
}

pub fn create_private_folder(path: &Path) -> io::Result<()> {
    fs::create_dir(path)?;
    restrict(path, OBJECT_INHERIT_ACE | CONTAINER_INHERIT_ACE).inspect_err(|_| _ = fs::remove_dir(path))
}

/// Leaves this process's user alone on the list of a new file or folder, and takes none from the folders above it.
fn restrict(path: &Path, inheritance: u32) -> io::Result<()> {
    let file = open(path, READ_CONTROL | WRITE_DAC | FILE_READ_ATTRIBUTES)?;
    // A user's id has at most 68 bytes.
    let (mut token, mut user, mut list, mut length) = (null_mut(), [0u64; 32], [0u64; 32], 0);
    let (room, list) = (size_of_val(&user) as u32, list.as_mut_ptr().cast::<ACL>());
    let mut descriptor = SECURITY_DESCRIPTOR::default();
    let descriptor = (&raw mut descriptor).cast();
    // SAFETY: all three outlive the calls, and both buffers are aligned and have `room` bytes. The id points into `user`.
    unsafe {
        check(OpenProcessToken(GetCurrentProcess(), TOKEN_QUERY, &mut token))?;
        let token = OwnedHandle::from_raw_handle(token);
        check(GetTokenInformation(token.as_raw_handle(), TokenUser, user.as_mut_ptr().cast(), room, &mut length))?;
        let id = (*user.as_ptr().cast::<TOKEN_USER>()).User.Sid;
        check(InitializeAcl(list, room, ACL_REVISION))?;
        check(AddAccessAllowedAceEx(list, ACL_REVISION, inheritance, FILE_ALL_ACCESS, id))?;
        check(InitializeSecurityDescriptor(descriptor, DESCRIPTOR_REVISION))?;
        check(SetSecurityDescriptorDacl(descriptor, 1, list, 0))?;
        check(SetSecurityDescriptorControl(descriptor, SE_DACL_PROTECTED, SE_DACL_PROTECTED))?;
        unless_unsupported(check(SetKernelObjectSecurity(file.as_raw_handle(), DACL_SECURITY_INFORMATION, descriptor)))
    }
}

pub fn sync(path: &Path) -> io::Result<()> {
    // A flush needs some right to write. Any user has this one on the top folder of a drive.
    match open(path, FILE_APPEND_DATA).and_then(|file| file.sync_all()) {
        synced if !path.is_dir() => synced,
        // She cannot have changed a folder that she may not add to.
        Err(why) if why.kind() == ErrorKind::PermissionDenied => Ok(()),
        synced => unless_unsupported(synced),
    }
}

pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    let deadline = Instant::now() + RENAMING_PATIENCE;
    loop {
        match fs::rename(from, to) {
            Err(why) if is_among(&why, [ERROR_ACCESS_DENIED, ERROR_SHARING_VIOLATION]) && Instant::now() < deadline => {
                // An empty folder gives way, as it does elsewhere.
                if to.is_dir() && from.is_dir() {
                    fs::remove_dir(to)?;
                }
                std::thread::sleep(POLL);
            }
            renamed => return renamed,
        }
    }
}

/// It locks one byte that is far past the end of any file.
pub fn try_lock_readable(file: &File) -> Result<(), TryLockError> {
    // SAFETY: the call takes only integers, and the handle is open.
    check(unsafe { LockFile(file.as_raw_handle(), 0, 1 << 30, 1, 0) }).map_err(|why| {
        if is_among(&why, [ERROR_LOCK_VIOLATION]) { TryLockError::WouldBlock } else { TryLockError::Error(why) }
    })
}

pub fn try_hold(path: &Path) -> io::Result<Option<Hold>> {
    let about = information(open(path, FILE_READ_ATTRIBUTES)?)?;
    let name = format!("Global\\alibi-{:x}-{:x}\0", about.volume_serial_number(), about.file_index());
    let name = Vec::from_iter(name.encode_utf16());
    // SAFETY: the name ends with a zero.
    let (event, why) = (unsafe { CreateEventW(null(), 0, 0, name.as_ptr()) }, io::Error::last_os_error());
    if event.is_null() {
        // Another user's event cannot be opened.
        return if is_among(&why, [ERROR_ACCESS_DENIED]) { Ok(None) } else { Err(why) };
    }
    // SAFETY: the handle is new.
    let event = unsafe { OwnedHandle::from_raw_handle(event) };
    Ok(Some(event).filter(|_| !is_among(&why, [ERROR_ALREADY_EXISTS])))
}

pub fn hold(path: &Path) -> io::Result<Hold> {
    loop {
        match try_hold(path)? {
            Some(held) => return Ok(held),
            None => std::thread::sleep(POLL),
        }
    }
}

pub fn is_held(path: &Path) -> bool {
    matches!(try_hold(path), Ok(None))
}

impl super::AtOffset for File {
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
        self.seek_read(bytes, offset)
    }

    fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        let length = bytes.len();
        in_parts(length, ErrorKind::UnexpectedEof, |done| self.seek_read(&mut bytes[done..], offset + done as u64))
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        in_parts(bytes.len(), ErrorKind::WriteZero, |done| self.seek_write(&bytes[done..], offset + done as u64))
    }
}

fn in_parts(length: usize, cut: ErrorKind, mut step: impl FnMut(usize) -> io::Result<usize>) -> io::Result<()> {
    let mut done = 0;
    while done < length {
        done += Some(step(done)?).filter(|count| *count > 0).ok_or(cut)?;
    }
    Ok(())
}

/// Opens a file or a folder.
fn open(path: &Path, rights: u32) -> io::Result<File> {
    File::options().access_mode(rights).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(path)
}

/// FAT keeps no lists of users, and a shared drive may sync no folder.
fn unless_unsupported(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|why| if is_among(&why, [ERROR_INVALID_FUNCTION, ERROR_NOT_SUPPORTED]) { Ok(()) } else { Err(why) })
}

fn is_among<const N: usize>(why: &io::Error, codes: [u32; N]) -> bool {
    why.raw_os_error().is_some_and(|code| codes.contains(&(code as u32)))
}

fn check(is_done: i32) -> io::Result<()> {
    if is_done == 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
