# The processor's counter shows a sleep

## The problem

[The rule for surveys](a-vouched-stretch.md) left two ways to a false proof, both by a hibernation with a dead clock battery. A woken anchor worked until its next round. And a sleep was missed for good if the machines that could tell had slept along, or had rebooted.
Both were argued to be beyond mending, since such a sleep "leaves no trace on the machine". That was wrong.

## The rule

Linux makes its raw clock from a counter in the processor. That counter starts anew when the power returns, and the kernel does not put it back: it only takes a new offset (see `tsc_restore_sched_clock_state` and `timekeeping_resume`).
Any process can read the counter, so the sleep shows as a change of that offset.

- An anchor takes the counter's rate against the raw clock at its start. Each stamp then reads the counter too, and shows a sleep if the two are over 5 s and a thousandth out of step. So no cell is carried after the waking.
- The logbook has one such reading. A later process that is out of step with it ends the stretch, whoever vouches.
- The counter never vouches, since a hypervisor stops it together with the clock.
- It is used only if the kernel's clock source is that counter. Otherwise it may stop or differ between cores.

## Options

| Option | Why not |
|---|---|
| A timer that is cancelled when the clock is set | The kernel cancels it only if the date has jumped, and with a dead battery it has not. |
| The kernel's log, or its count of suspends | The first needs privileges, and the second leaves out hibernation. |
| Stop after any gap in the process's turns, until the next round | A busy machine has such gaps, and would drop cells just when it is loaded. |
| Only see whether the counter has gone back | It needs no rate, but misses a machine that has since run for longer than before. |
| The `quanta` crate | It takes its rate against a slewed clock, and puts that clock in the counter's place on some machines. |
| Let a counter that was never reset keep a survey | It would spare the operator after a reboot of the directory. But a saved virtual machine would keep its survey too. |

## What was measured

The model drew 4,000 histories in which any number of replicas sleep along with one, two or all of the anchors, while machines reboot. Without counters, 389 leave a moved anchor its survey. With them, none does.
On real processes, a landmark that slept along with every replica stops before any of them answers, and loses its survey although they then vouch for it.

An anchor's start takes 20 ms longer, and each of its stamps reads one more register. Neither was timed.

No real machine was hibernated: the tests hold the raw clock back while the counter runs on. The reading for ARM has not been run.

## What is left

Both ways stay open where the clock has another source, such as `kvm-clock` or `hpet`. A virtual machine has no battery to fail, so there it takes a host that pauses it, which the word `steady` rules out.
They also stay open if the machine slept within a minute or so of its boot, and took just as long to wake, and for a sleep between 0.9.0's last process and this release's first.
The tests are `known_issue_a_woken_anchor_with_no_counter_works_until_its_next_round` and `known_issue_a_shared_sleep_shows_on_a_machine_with_no_counter`.

A reporter's program does not read the counter. It has no survey to lose, and the rate would add 20 ms to each command.
