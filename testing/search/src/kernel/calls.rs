//! The C library's functions for time, threads, sockets, syncs and randomness, as the [kernel](super) serves them.
//!
//! The linker prefers these to the library's own. Each passes its call on unchanged unless the kernel runs the thread.
//!
//! SAFETY, throughout: each function uses its pointers only as the manual says that the real one does.
#![allow(unsafe_code)]

use std::ffi::{CStr, c_char, c_int, c_long, c_uint, c_void};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::Path;
use std::sync::atomic::{AtomicPtr, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{mem, ptr, slice};

use libc::{clockid_t, msghdr, pthread_t, sockaddr, sockaddr_in, socklen_t, timespec};
use rand::prelude::*;

use super::{Awaited, OWN, Pid, Turn, block, enter, leave, with};

/// What the clocks that count from the machine's boot show when the run begins.
const UPTIME: Duration = Duration::from_secs(1_000_000);
/// The log keeps these threads in a static, so here all replicas share them. They go to the process that never dies.
const SHARED_POOL: &CStr = c"log-read";

/// Each body gets the library's own function under the name in brackets.
macro_rules! serve {
    ($(fn $name:ident[$real:ident]($($argument:ident: $kind:ty),*) -> $result:ty $body:block)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $kind),*) -> $result {
            static FOUND: AtomicPtr<c_void> = AtomicPtr::new(ptr::null_mut());
            type Real = unsafe extern "C" fn($($kind),*) -> $result;
            unsafe {
                if FOUND.load(Relaxed).is_null() {
                    FOUND.store(libc::dlsym(libc::RTLD_NEXT, concat!(stringify!($name), "\0").as_ptr().cast()), Relaxed);
                }
                let $real = mem::transmute::<*mut c_void, Real>(FOUND.load(Relaxed));
                if OWN.get().is_none() {
                    return $real($($argument),*);
                }
                $body
            }
        }
    )*};
}

type Routine = unsafe extern "C" fn(*mut c_void) -> *mut c_void;

serve! {
    fn clock_gettime[real](clock: clockid_t, time: *mut timespec) -> c_int {
        let now = read(clock);
        time.write(timespec { tv_sec: now.as_secs() as _, tv_nsec: now.subsec_nanos().into() });
        0
    }

    fn nanosleep[real](time: *const timespec, left: *mut timespec) -> c_int {
        clock_nanosleep(libc::CLOCK_MONOTONIC, 0, time, left)
    }

    fn clock_nanosleep[real](clock: clockid_t, flags: c_int, time: *const timespec, left: *mut timespec) -> c_int {
        block(Awaited::Nothing, if flags == libc::TIMER_ABSTIME { until(clock, time.as_ref()) } else { span(time.as_ref()) });
        0
    }

    fn sched_yield[real]() -> c_int {
        block(Awaited::Nothing, Some(Duration::ZERO));
        0
    }

    fn getrandom[real](bytes: *mut u8, len: usize, flags: c_uint) -> isize {
        if len > 0 {
            with(|kernel| kernel.entropy.fill_bytes(slice::from_raw_parts_mut(bytes, len)));
        }
        len as isize
    }

    // Linux passes the arguments of a variadic function just as it does these.
    fn syscall[real](number: c_long, a: usize, b: usize, c: usize, d: usize, e: usize, f: usize) -> c_long {
        let wait = |most| match AtomicU32::from_ptr(a as _).load(Relaxed) == c as u32 {
            false => fail(libc::EAGAIN),
            true if block(Awaited::Futex(a), most) => 0,
            true => fail(libc::ETIMEDOUT),
        };
        match (number, b as c_int & libc::FUTEX_CMD_MASK) {
            (libc::SYS_getrandom, _) => getrandom(a as _, b, 0) as c_long,
            (libc::SYS_futex, libc::FUTEX_WAIT) => wait(span((d as *const timespec).as_ref())).into(),
            (libc::SYS_futex, libc::FUTEX_WAIT_BITSET) => {
                wait(until(libc::CLOCK_MONOTONIC, (d as *const timespec).as_ref())).into()
            }
            (libc::SYS_futex, libc::FUTEX_WAKE) => with(|it| it.wake(Awaited::Futex(a), c as u32 as usize)) as c_long,
            _ => real(number, a, b, c, d, e, f),
        }
    }

    fn pthread_create[real](handle: *mut pthread_t, settings: *const c_void, routine: Routine, argument: *mut c_void) -> c_int {
        with(|kernel| {
            let thread = kernel.add_thread(kernel.process());
            let start = Box::new(Start { thread, turn: kernel.threads[thread].turn.clone(), routine, argument });
            let error = real(handle, settings, begin, Box::into_raw(start).cast());
            if error == 0 {
                kernel.threads[thread].handle = Some(*handle);
                kernel.ready.push(thread);
            }
            error
        })
    }

    fn pthread_setname_np[real](handle: pthread_t, name: *const c_char) -> c_int {
        if CStr::from_ptr(name) == SHARED_POOL {
            with(|kernel| kernel.threads[kernel.running].process = Pid(0));
        }
        real(handle, name)
    }

    fn pthread_join[real](handle: pthread_t, result: *mut *mut c_void) -> c_int {
        if with(|kernel| kernel.threads.iter().any(|thread| thread.handle == Some(handle))) {
            block(Awaited::Exit(handle), None);
        }
        real(handle, result)
    }

    fn epoll_ctl[real](set: c_int, change: c_int, descriptor: c_int, event: *mut libc::epoll_event) -> c_int {
        with(|kernel| {
            kernel.stop_polling(descriptor);
            if change != libc::EPOLL_CTL_DEL {
                kernel.polled.insert(descriptor, (kernel.original(set), (*event).u64));
                kernel.announce(descriptor);
            }
        });
        0
    }

    fn epoll_wait[real](set: c_int, events: *mut libc::epoll_event, most: c_int, timeout_ms: c_int) -> c_int {
        let set = with(|kernel| kernel.original(set));
        if with(|kernel| kernel.news.get(&set).is_none_or(Vec::is_empty)) {
            block(Awaited::Poll(set), timeout_ms.try_into().ok().map(Duration::from_millis));
        }
        with(|kernel| {
            let news = kernel.news.entry(set).or_default();
            let count = news.len().min(most as usize);
            for (place, token) in news.drain(..count).enumerate() {
                events.add(place).write(libc::epoll_event { events: (libc::EPOLLIN | libc::EPOLLOUT) as u32, u64: token });
            }
            count as c_int
        })
    }

    // A runtime adds to its set through a copy of that descriptor.
    fn fcntl[real](descriptor: c_int, command: c_int, argument: usize) -> c_int {
        let result = real(descriptor, command, argument);
        if command == libc::F_DUPFD_CLOEXEC && result >= 0 {
            with(|kernel| kernel.originals.insert(result, kernel.original(descriptor)));
        }
        result
    }

    // The programs wait in this way for one socket.
    fn ppoll[real](wanted: *mut libc::pollfd, count: libc::nfds_t, most: *const timespec, mask: *const c_void) -> c_int {
        assert_eq!(count, 1);
        let socket = (*wanted).fd;
        let has_packet = || with(|kernel| kernel.network.waiting(socket).is_some_and(|it| !it.is_empty()));
        if !has_packet() {
            block(Awaited::Packet(socket), span(most.as_ref()));
        }
        (*wanted).revents = if has_packet() { libc::POLLIN } else { 0 };
        has_packet().into()
    }

    // This is how one thread wakes another's runtime.
    fn write[real](descriptor: c_int, bytes: *const u8, len: usize) -> isize {
        if with(|kernel| kernel.announce(descriptor)) { len as isize } else { real(descriptor, bytes, len) }
    }

    fn close[real](descriptor: c_int) -> c_int {
        with(|kernel| {
            kernel.stop_polling(descriptor);
            kernel.originals.remove(&descriptor);
            kernel.news.remove(&descriptor);
            kernel.network.close(descriptor);
        });
        real(descriptor)
    }

    fn bind[real](socket: c_int, address: *const sockaddr, len: socklen_t) -> c_int {
        let Some(port) = read_address(address).map(|it| it.port()) else { return fail(libc::EAFNOSUPPORT) };
        let is_bound = with(|it| it.network.bind(socket, it.process(), SocketAddrV4::new(it.host(), port)));
        if is_bound { 0 } else { fail(libc::EADDRINUSE) }
    }

    fn getsockname[real](socket: c_int, address: *mut sockaddr, len: *mut socklen_t) -> c_int {
        let Some(bound) = with(|kernel| kernel.network.address(socket)) else { return real(socket, address, len) };
        *len = write_address(bound, address.cast());
        0
    }

    fn sendmsg[real](socket: c_int, message: *const msghdr, flags: c_int) -> isize {
        let Some(to) = read_address((*message).msg_name.cast()) else { return fail(libc::EAFNOSUPPORT) as isize };
        let libc::iovec { iov_base, iov_len } = *(*message).msg_iov;
        for bytes in slice::from_raw_parts(iov_base.cast(), iov_len).chunks(stride(message).unwrap_or(usize::MAX)) {
            with(|kernel| kernel.send(socket, to, bytes));
        }
        iov_len as isize
    }

    fn recvmmsg[real](socket: c_int, slots: *mut libc::mmsghdr, count: c_uint, flags: c_int, most: *mut timespec) -> c_int {
        let mut filled = 0;
        for slot in slice::from_raw_parts_mut(slots, count as usize) {
            let Some(packet) = with(|kernel| kernel.network.waiting(socket)?.pop_front()) else { break };
            let (room, header) = (*slot.msg_hdr.msg_iov, &mut slot.msg_hdr);
            let len = packet.bytes.len().min(room.iov_len);
            ptr::copy_nonoverlapping(packet.bytes.as_ptr(), room.iov_base.cast(), len);
            header.msg_namelen = write_address(packet.from, header.msg_name.cast());
            (header.msg_controllen, header.msg_flags, slot.msg_len) = (0, 0, len as c_uint);
            filled += 1;
        }
        if filled == 0 { fail(libc::EAGAIN) } else { filled }
    }

    // The power can fail while the thread waits, and then nothing is synced.
    fn fsync[real](file: c_int) -> c_int {
        let time = with(|it| Some(it.disks.get(&it.host())?.slowest_sync.mul_f64(it.random.random())));
        block(Awaited::Nothing, Some(time.unwrap_or_default()));
        let path = format!("/proc/self/fd/{file}");
        let synced = with(|kernel| kernel.disks.get_mut(&kernel.host()).map(|disk| disk.sync(Path::new(&path))));
        synced.transpose().expect("the run's own files can be read");
        0
    }

    fn fdatasync[real](file: c_int) -> c_int {
        fsync(file)
    }
}

/// Keeps a thread that is given its turn from preempting the one that is about to wait, which saves two switches.
pub fn batch_threads() {
    unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &libc::sched_param { sched_priority: 0 }) };
}

struct Start {
    thread: usize,
    turn: Arc<Turn>,
    routine: Routine,
    argument: *mut c_void,
}

unsafe extern "C" fn begin(start: *mut c_void) -> *mut c_void {
    // A key's destructor runs after those of Rust's thread-locals, which may still take locks.
    static EXIT: OnceLock<libc::pthread_key_t> = OnceLock::new();
    unsafe extern "C" fn exit(_: *mut c_void) {
        leave();
    }
    unsafe {
        let Start { thread, turn, routine, argument } = &*start.cast();
        enter(*thread, turn);
        let key = EXIT.get_or_init(|| {
            let mut key = 0;
            assert_eq!(libc::pthread_key_create(&mut key, Some(exit)), 0);
            key
        });
        libc::pthread_setspecific(*key, start);
        routine(*argument)
    }
}

fn read(clock: clockid_t) -> Duration {
    let is_date = [libc::CLOCK_REALTIME, libc::CLOCK_REALTIME_COARSE].contains(&clock);
    with(|kernel| kernel.read_clock() + if is_date { kernel.began } else { UPTIME })
}

fn span(time: Option<&timespec>) -> Option<Duration> {
    time.map(|time| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

fn until(clock: clockid_t, time: Option<&timespec>) -> Option<Duration> {
    span(time).map(|time| time.saturating_sub(read(clock)))
}

fn fail(error: c_int) -> c_int {
    nix::Error::set_raw(error);
    -1
}

/// The hosts have only IPv4.
unsafe fn read_address(address: *const sockaddr) -> Option<SocketAddrV4> {
    let is_ipv4 = unsafe { (*address).sa_family } == libc::AF_INET as u16;
    let address = is_ipv4.then(|| unsafe { address.cast::<sockaddr_in>().read_unaligned() })?;
    Some(SocketAddrV4::new(Ipv4Addr::from_bits(u32::from_be(address.sin_addr.s_addr)), u16::from_be(address.sin_port)))
}

unsafe fn write_address(address: SocketAddrV4, to: *mut sockaddr_in) -> socklen_t {
    let (sin_port, sin_addr) = (address.port().to_be(), libc::in_addr { s_addr: address.ip().to_bits().to_be() });
    unsafe {
        to.write_unaligned(sockaddr_in { sin_family: libc::AF_INET as u16, sin_port, sin_addr, sin_zero: [0; 8] })
    };
    size_of::<sockaddr_in>() as socklen_t
}

/// The length of each packet, if the message is a train of them.
unsafe fn stride(message: *const msghdr) -> Option<usize> {
    unsafe {
        let next = |note: &&libc::cmsghdr| libc::CMSG_NXTHDR(message, *note).as_ref();
        let mut notes = std::iter::successors(libc::CMSG_FIRSTHDR(message).as_ref(), next);
        let note = notes.find(|note| (note.cmsg_level, note.cmsg_type) == (libc::SOL_UDP, libc::UDP_SEGMENT))?;
        Some(libc::CMSG_DATA(note).cast::<u16>().read_unaligned().into())
    }
}
