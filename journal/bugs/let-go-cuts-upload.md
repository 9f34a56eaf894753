# Letting go of a closed connection cut its upload

**Found by** the independent test of the proxy's fixes. Its case is `let-go-cuts-upload`. No release had it.

**How it showed.** A program uploaded 1 MB and closed. The service was busy for 100 s, said one line and read. It got 129 kB and a reset, while the proxy counted all as Proved and exited 0.

**Cause.** fe3413b closed a stream once its program had gone and its bytes were at the endpoint. The endpoint then dropped the socket with those bytes in its kernel's buffer, and the service's first byte reset it.

**Fix.** That commit is undone.

**Test.** `the_upload_of_a_program_that_has_gone_is_kept_until_a_busy_service_has_taken_it`.

**Cost.** Closed connections kept their places while a service was silent, until [a later fix](closed-connections-fill-the-proxy.md).
