//! Ctrl-C, Ctrl-Break and the window's closing. After the last, Windows leaves a process five seconds.

use std::io;
use std::task::{Context, Poll};

use tokio::signal::windows::{ctrl_break, ctrl_c, ctrl_close};

/// `STATUS_CONTROL_C_EXIT`.
const INTERRUPTED: i32 = 0xC000_013A_u32 as i32;

pub fn prepare(_is_node: bool) -> io::Result<()> {
    Ok(())
}

pub fn listen() -> io::Result<impl FnMut(&mut Context) -> bool> {
    let (mut c, mut pause, mut close) = (ctrl_c()?, ctrl_break()?, ctrl_close()?);
    Ok(move |context: &mut Context| {
        [c.poll_recv(context), pause.poll_recv(context), close.poll_recv(context)].iter().any(Poll::is_ready)
    })
}

pub fn watch() -> io::Result<impl FnOnce() -> Option<i32>> {
    let (mut has_heard, runtime) = (listen()?, tokio::runtime::Builder::new_current_thread().build()?);
    let heard = move |context: &mut Context| if has_heard(context) { Poll::Ready(()) } else { Poll::Pending };
    Ok(move || {
        runtime.block_on(std::future::poll_fn(heard));
        Some(INTERRUPTED)
    })
}

pub fn end_by(code: i32) {
    std::process::exit(code);
}
