//! Finding the address at which reporters who have only IPv6 can reach this relay.

use std::net::Ipv6Addr;

use alibi_records::Scope;

/// The kernel's marks on an address that is temporary, a duplicate, on its way out, or not yet usable.
const UNFIT: u32 = 0x01 | 0x08 | 0x20 | 0x40;

/// The machine's most widely reachable lasting address, if that is within `scope`.
pub fn own_address(scope: Scope) -> Option<Ipv6Addr> {
    best(&std::fs::read_to_string("/proc/net/if_inet6").ok()?).filter(|&address| scope.allows_ipv6(address))
}

fn best(table: &str) -> Option<Ipv6Addr> {
    let lasting = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
        [address, _, _, _, marks, _] if u32::from_str_radix(marks, 16).ok()? & UNFIT == 0 => {
            u128::from_str_radix(address, 16).ok().map(Ipv6Addr::from_bits)
        }
        _ => None,
    };
    table.lines().filter_map(lasting).max_by_key(|&address| (Scope::of(address.into()), address))
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_lasting_public_address_is_preferred_to_all_others() {
        let table = "fe800000000000000000000000000001 02 40 20 80     eth0\n\
                     20010db80000000000000000000000aa 02 40 00 01     eth0\n\
                     20010db8000000000000000000000007 02 40 00 00     eth0\n\
                     20010db80000000000000000000000bb 02 40 00 20     eth0\n\
                     fd000000000000000000000000000002 03 40 00 80      wg0\n\
                     00000000000000000000000000000001 01 80 10 80       lo\n";
        assert_eq!(super::best(table), "2001:db8::7".parse().ok());
    }
}
