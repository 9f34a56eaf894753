//! Open bugs in what a check costs. Each test is expected to fail, at its last assertion.

use std::hint::black_box;
use std::time::Instant;

use alibi_base::Hash;
use alibi_records::item::Listed;

use crate::contents::{Contents, Found};
use crate::pack::{pack, unpack};

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_file_is_found_about_as_soon_among_many_as_among_few() {
    let [few, many] = [100, 100_000].map(|count: u64| {
        let sha256 = Hash::of("test", &());
        let contents = Contents((0..=count).map(|size| Listed { path: size.to_string(), size, sha256 }).collect());
        let last = count.to_string();
        let time = |_| {
            let began = Instant::now();
            assert_eq!(black_box(&contents).at(&last, (count, sha256)), Found::Is(&last));
            began.elapsed()
        };
        // The least of many is the one that nothing interrupted.
        (0..200).map(time).min().unwrap()
    });
    assert!(many < 30 * few, "a known issue: {few:?}, and {many:?}");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_no_pack_unpacks_to_ten_thousand_times_its_size() {
    let line = "0,".repeat(4 << 20);
    let [packed] = pack([line.as_bytes()].into_iter()).try_into().unwrap();
    assert!(unpack(&packed).is_none_or(|text| text.len() < 10_000 * packed.len()), "a known issue");
}
