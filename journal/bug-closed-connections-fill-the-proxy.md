# Connections to a hung service outlived their programs

An independent tester suspected it. It has no case.

**How it showed.** A program that gave up on a silent service and closed its connection kept one of the proxy's 512 places for as long as the service stayed silent.

**Cause.** A close reads like a half-close, after which the proxy only waited for the service.

**Fix.** Once all of a program's bytes and their end are at the endpoint, the proxy probes its socket by TCP keep-alive. The kernel forgets a closed socket within a minute and resets the next probe. The stream is then
closed cleanly, so the service still gets every byte.

**Not taken.** A time limit would cut programs that half-close and wait. Letting go before all is sent would lose an upload whose program has ended, so such a connection keeps its place while the service reads nothing.

**Test.** `a_program_that_has_gone_is_not_waited_for_with_a_silent_service`, in `infra/stream/tests/lossy.rs`.

**Cost.** A probe on loopback every 10 s for each half-closed connection.
