//! One member, of whom the copy and the operator's folder each have an order that the other lacks.

use alibi_records::roster::{Member, Role};

/// What allows the key no more than either does. `last` is of the side on which the directory ended.
pub fn stricter(last: Option<Member>, other: Option<Member>) -> Option<Member> {
    let bars = last.iter().chain(&other).filter(|member| member.role.is_bar());
    let bar = bars.min_by_key(|member| if let Role::Disowned { from } = member.role { Ok(from) } else { Err(()) });
    if bar.is_some() {
        return bar.cloned();
    }
    let (mut last, other) = last.zip(other)?;
    match &mut last.role {
        Role::Editor { stories: None, .. } => return Some(other),
        Role::Editor { stories: Some(stories), signatures } => {
            let mut are_shared = stories.iter().map(|story| other.edits(story));
            signatures.retain(|_| are_shared.next() == Some(true));
            stories.retain(|story| other.edits(story));
        }
        Role::Landmark { steady, .. } | Role::Endpoint { steady, .. } => *steady &= other.role.is_steady(),
        _ => {}
    }
    Some(last)
}

#[cfg(test)]
mod tests {
    use alibi_base::{Identity, PublicKey};
    use alibi_records::receipts::Day;

    use super::*;

    #[test]
    fn the_stricter_word_stands_whichever_side_has_it() {
        let (key, operator) = (PublicKey([1; 32]), Identity::from_seed([2; 32]));
        let member = |role| Some(Member { key, name: "it".into(), role });
        let editor = |stories: Option<&str>| {
            let stories = stories.map(|all| all.split_whitespace().map(str::to_owned).collect());
            Some(Member::editor(key, "it".into(), stories, &operator))
        };
        let surveyed = alibi_proof::Disc::new("48.9,2.4".parse().unwrap(), 1000);
        let landmark = |steady| member(Role::Landmark { surveyed, steady });
        let disowned = |day| member(Role::Disowned { from: Day(day) });
        for (one, other, both) in [
            (disowned(5), disowned(3), disowned(3)),
            (disowned(5), member(Role::Banned), disowned(5)),
            (disowned(5), landmark(true), disowned(5)),
            (member(Role::Banned), None, member(Role::Banned)),
            (landmark(true), None, None),
            (landmark(true), landmark(false), landmark(false)),
            (editor(None), editor(Some("a")), editor(Some("a"))),
            (editor(Some("a b")), editor(Some("b c")), editor(Some("b"))),
        ] {
            assert_eq!([stricter(one.clone(), other.clone()), stricter(other, one)], [both.clone(), both]);
        }
    }
}
