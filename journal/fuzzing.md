# Fuzzing

**Problem.** Seeded mutation of valid messages reaches only their neighbourhood, and several parsers had none: what people
type, settings, streams and the planner's requests.

`cargo fuzz` wants a nightly compiler, but only for its sanitizers. The coverage pass is reachable on stable through
`-Cpasses=sancov-module`, so `libfuzzer-sys` and a short script are enough. Without a sanitizer it finds panics, overflows,
broken assertions, hangs and large allocations, and not memory errors, which need `unsafe` code that no parser here has.

Cryptography stops a fuzzer at the first tag. So the cell targets do the handshake and seal the fuzzer's bytes, as a peer
with the right keys would. Checksummed files stop it in the same way, and keep their exhaustive tests.

An overflow planted in a stream's offsets was found in 54,000 runs. In the real code, three minutes or more a target found nothing. The runs ranged from 8,000 for typed text, where searching the cities starved the
rest until places became their own target, to 5.8 million for registrations. That is a short search: edges were still
being added in the largest targets. Two real faults came instead from typing as a user would:
`China & Russia` included Andorra, whose code is `AND`, and a message that a service had read was called `not delivered`.

## What is not fuzzed

| Input | Why | Checked by |
|---|---|---|
| Replicas' files and backups | A fuzzer cannot pass their checksums | Tests that flip or cut at every byte, in `replica` |
| The log's saved state and Raft's messages | Only the cooperative's own keys can send them | Seeded mutation of the state in `log`; size limits in `rpc` |
| QUIC, TLS, SOCKS5, HTTP for metrics | They are libraries' | Those libraries |
| Lab worlds | No node reads them | Tests of bad folders in `world` |
