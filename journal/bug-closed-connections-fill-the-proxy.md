# Connections to a hung service outlive their programs

**Open.** An independent tester suspected it. Its case is `closed-connections-fill-the-proxy`.

**How it shows.** A program that gives up on a silent service and closes its connection keeps one of the proxy's 512 places for as long as the service stays silent. Nothing is lost. Restarting the proxy frees them.

**Cause.** A close reads like a half-close, after which the proxy only waits for the service.

**Tried, and undone.** fe3413b probed such a program by TCP keep-alive, and closed the stream once the program had gone and its bytes were at the endpoint. That [cut uploads](bug-let-go-cuts-upload.md), which is worse.
A time limit would cut programs that half-close and wait.

**Not tried.** The endpoint could keep the socket, and discard what it reads, until the service has taken every byte. It would need its own limit on such sockets, and a way to tell her if it gave one up.

**Test.** `known_issue_a_program_that_has_gone_is_not_waited_for_with_a_silent_service`, in `infra/stream/tests/lossy.rs`.
