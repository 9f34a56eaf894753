# Connections to a hung service outlived their programs

**Found by** an independent test of the proxy. Its case is `closed-connections-fill-the-proxy`.

**It showed** when a program gave up on a silent service and closed its connection. That kept one of the proxy's 512 places, and one of the endpoint's, for as long as the service stayed silent.

**Cause.** A close reads like a half-close, after which the proxy only waits for the service.

**Fix.** A stream ends once two things hold. No program holds the socket, which the proxy's kernel says, so a half-close is never taken for a close. And the service's host has acknowledged
every byte and their end, which the endpoint's kernel says, and each reply passes on. Closing then loses nothing, since a reset leaves what a kernel has received. The service sees what it would if the program had been connected to it directly.

**Tests.** In `infra/stream/tests/lossy.rs`: `a_program_that_has_gone_is_not_waited_for_with_a_silent_service`, `a_program_that_has_only_stopped_writing_is_waited_for_and_one_that_has_closed_is_not`, and
`the_upload_of_a_program_that_has_gone_is_kept_until_a_busy_service_has_taken_it`, which fails without the second condition.

On real processes, 705 connections were opened to a service that stayed silent for 75 s, four of them uploads of 60 kB to 1 MB. Before, 193 were refused. Now none was, and each arrived whole.

**Cost.** One byte in each reply, and two questions a second to the kernel for each half-closed connection. An upload that its service never reads keeps its place, and the proxy asks about it ever more seldom, down to once in four minutes.

**Tried, and undone.** fe3413b closed the stream once the program had gone and its bytes were at the endpoint. That [cut uploads](let-go-cuts-upload.md).

**Passed over.** A time limit would cut programs that half-close and wait. Taking places back only when all are used would still have to choose between an upload and a newcomer.
