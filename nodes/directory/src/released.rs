//! What releases up to 0.6 saved and logged about anchors' remembered times. It is read, and dropped.
//!
//! No survey of theirs names a boot, so no anchor is listed on one, whatever stood for it or against it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::{Hash, PublicKey};
use alibi_proof::Point;

type Keys = BTreeSet<PublicKey>;
type ByKey<T> = BTreeMap<PublicKey, T>;

pub type Memory = (u64, ByKey<ByKey<u32>>);
pub type Marks = ByKey<(Option<Hash>, Keys, Keys)>;
type Charge = (Point, bool, bool, bool, u64);
pub type Charges =
    (ByKey<ByKey<Charge>>, ByKey<bool>, Keys, Keys, ByKey<SocketAddr>, ByKey<u64>, Option<Duration>, ByKey<bool>);

pub type Remember = (PublicKey, u64, Vec<(PublicKey, u32)>);
pub type Accuse = (PublicKey, Option<SocketAddr>, Vec<(PublicKey, bool, u64)>, Duration);
pub type Word = (PublicKey, u64, Option<Hash>, Option<Keys>);
