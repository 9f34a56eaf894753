# Behind NAT into a TUN device, an upload never finished

**Found by** a test of uploads from a reporter's own network.

**It showed** as wrong UDP checksums in a capture.

**Cause.** Packets for one peer went to the kernel as one train. With a plain socket on Linux 7.3, all three packets of a train had wrong checksums after NAT into a TUN device.
Single packets were right, and so were trains without NAT. The sender gets no error.

**Fix.** Any socket that is only for calling others sends each packet alone, QUIC's too. The first fix had left out `--via-landmark` and editors, as its independent test found.
So does a relay, unless it offers over 10,000 packets a second, which is about 100 Mbit/s, and listens on one public or loopback address. At first every fast relay kept its trains, and the manual warned.
One that is told to listen on a public address, and whose machine translates even that into a TUN device, would still lose trains.

**Passed over.** Looking for a TUN device misses the host's from inside a container. No trains in any relay would cost CPU where no NAT is.

**Tests.** `a_callers_socket_hands_over_each_packet_alone_even_on_a_new_port`, `a_port_that_is_only_for_calling_sends_no_trains`, `no_relay_that_may_be_behind_nat_sends_trains_however_fast_it_is`. Each was seen to fail with its rule taken out. No fast relay was run behind a real TUN device.

**Cost.** One system call for each packet, in an endpoint's calls to the log and in a fast relay with the default `--listen` too. That was not measured.

**Behind 1:1 NAT.** The independent test of that fix found that a relay still sent trains if `--listen` named a public address that it could not bind. It now goes by the address that it did bind.
An endpoint or replica behind such NAT into a TUN device still sent them: 10 MB took about 40 s, against 3 to 5 s.
So now no socket that is bound to every address sends trains, QUIC's included. That one rule covers callers, and every bind that fell back. The same upload took 5 s, all Proved, with no wrong checksum.

Its tests are `so_does_one_that_could_not_bind_its_address_alone_or_in_a_group` and `nor_does_one_that_could_not_bind_its_address`. It costs every node in a cloud with 1:1 NAT a system call for each packet, which was not measured.
