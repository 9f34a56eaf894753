//! What the instances of one bureau must have in common.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use alibi_base::BadInput;
use alibi_endpoint::{Protocol, Service};

/// The name, address and services of one instance.
pub type Instance<'a> = (&'a str, SocketAddr, &'a BTreeMap<String, Service>);

/// An upload that moves to another instance goes on only if it finds the same inbox there.
pub fn check_one_inbox(new: &[Instance], running: &[Instance]) -> Result<(), BadInput> {
    for (name, one, other) in new.iter().flat_map(|one| new.iter().chain(running).map(move |other| (one.0, one, other)))
    {
        if name == other.0 && inbox(one) != inbox(other) && ![one, other].into_iter().all(has_its_own) {
            return Err(BadInput(format!(
                "the instances of {name:?} at {} and {} would not share an inbox, so a file would start again from \
                 nothing when one fails; give them the same `services.inbox`, at an address that both can reach, \
                 or give each `protocol = \"own_inbox\"` if their inboxes share stores",
                one.1, other.1
            )));
        }
    }
    Ok(())
}

fn has_its_own((.., services): &Instance) -> bool {
    services.get("inbox").is_some_and(|inbox| inbox.protocol == Protocol::OwnInbox)
}

/// The inbox's address, with the host from which it is reached if it means something else on each.
fn inbox<'a>((_, own, services): &Instance<'a>) -> Option<(&'a str, Option<std::net::IpAddr>)> {
    let address = &services.get("inbox")?.address;
    let is_local =
        address.starts_with("localhost:") || address.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback());
    Some((address, Some(own.ip()).filter(|host| is_local && !host.is_loopback())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn instances_have_inboxes_of_their_own_only_if_each_says_so() {
        let passes = |protocols: [Protocol; 2]| {
            let listed =
                |protocol| [("inbox".to_owned(), Service { address: "127.0.0.1:7800".into(), protocol })].into();
            let [one, other] = protocols.map(listed);
            let at = |address: &str| address.parse().unwrap();
            check_one_inbox(&[("paris", at("192.0.2.1:1"), &one)], &[("paris", at("192.0.2.2:1"), &other)]).is_ok()
        };
        assert!(passes([Protocol::OwnInbox; 2]) && !passes([Protocol::OwnInbox, Protocol::Inbox]));
    }

    #[test]
    fn instances_share_an_inbox_only_at_an_address_that_means_the_same_to_each() {
        let passes = |sites: [(&str, &str, &str); 2]| {
            let services = sites.map(|(_, _, inbox)| {
                BTreeMap::from([("inbox".to_owned(), Service { address: inbox.into(), protocol: Default::default() })])
            });
            let [one, other] = [0, 1].map(|n| (sites[n].0, sites[n].1.parse().unwrap(), &services[n]));
            assert_eq!(check_one_inbox(&[one, other], &[]).is_ok(), check_one_inbox(&[one], &[other]).is_ok());
            check_one_inbox(&[one], &[other]).is_ok()
        };
        assert!(passes([("paris", "192.0.2.1:1", "10.0.0.5:7800"), ("paris", "192.0.2.2:1", "10.0.0.5:7800")]));
        assert!(passes([("paris", "192.0.2.1:1", "127.0.0.1:7800"), ("paris", "192.0.2.1:2", "127.0.0.1:7800")]));
        assert!(passes([("paris", "192.0.2.1:1", "127.0.0.1:7800"), ("rome", "192.0.2.2:1", "127.0.0.1:7800")]));
        assert!(!passes([("paris", "192.0.2.1:1", "127.0.0.1:7800"), ("paris", "192.0.2.2:1", "127.0.0.1:7800")]));
        assert!(!passes([("paris", "192.0.2.1:1", "10.0.0.5:7800"), ("paris", "192.0.2.2:1", "10.0.0.6:7800")]));
    }
}
