# A tunnel's address on her own device hid a move

Cases: `proof/ipsec-address-hides-move`.

**Found by** the second independent test of the fixes to a reporter's home.

**It showed** as a message from Tunis Proved from Lisbon, under IPsec on a modem that looks like Ethernet, after the carrier had given her another address.

**Cause.** A device was known by its least address alone. That was the tunnel's, which never changes.

**Fix.** A position stores every address of each device, and expires when one has gone and another has come. Leaving out only the tunnel's would not do: any fixed address beside it would hide the move too.

**Test.** `no_other_address_on_her_device_hides_a_move`.

**Cost.** Replacing a device's second address expires a position. Under a VPN, so does removing it.
