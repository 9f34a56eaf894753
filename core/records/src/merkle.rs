//! RFC 6962 Merkle hashing, and inclusion paths for trees small enough to hold in memory.

use alibi_base::Hash;

pub fn leaf_hash(bytes: &[u8]) -> Hash {
    Hash::of_parts(&[&[0], bytes])
}

pub fn node_hash(left: &Hash, right: &Hash) -> Hash {
    Hash::of_parts(&[&[1], &left.0, &right.0])
}

/// The size of the left subtree: the largest power of two under `size`, which is at least 2.
fn split(size: u64) -> u64 {
    1 << (size - 1).ilog2()
}

pub fn root(leaves: &[Hash]) -> Hash {
    match leaves {
        [] => Hash::of_parts(&[]),
        [leaf] => *leaf,
        _ => {
            let (left, right) = leaves.split_at(split(leaves.len() as u64) as usize);
            node_hash(&root(left), &root(right))
        }
    }
}

/// The siblings of a leaf, lowest first.
pub fn path(leaves: &[Hash], index: usize) -> Vec<Hash> {
    if leaves.len() < 2 {
        return Vec::new();
    }
    let (left, right) = leaves.split_at(split(leaves.len() as u64) as usize);
    let (mut siblings, other) =
        if index < left.len() { (path(left, index), right) } else { (path(right, index - left.len()), left) };
    siblings.push(root(other));
    siblings
}

/// The root and every leaf's [`path`], for the work of the root alone.
pub fn root_and_paths(leaves: &[Hash]) -> (Hash, Vec<Vec<Hash>>) {
    if leaves.len() < 2 {
        return (root(leaves), vec![Vec::new(); leaves.len()]);
    }
    let (left, right) = leaves.split_at(split(leaves.len() as u64) as usize);
    let [(left, mut paths), (right, mut right_paths)] = [left, right].map(root_and_paths);
    paths.iter_mut().for_each(|path| path.push(right));
    right_paths.iter_mut().for_each(|path| path.push(left));
    paths.append(&mut right_paths);
    (node_hash(&left, &right), paths)
}

/// The root that a leaf and its path lead to, or `None` if the path does not fit that place in such a tree.
pub fn root_from_path(leaf: Hash, index: u64, size: u64, path: &[Hash]) -> Option<Hash> {
    if index >= size {
        return None;
    }
    if size == 1 {
        return path.is_empty().then_some(leaf);
    }
    let (sibling, below) = path.split_last()?;
    let left = split(size);
    Some(if index < left {
        node_hash(&root_from_path(leaf, index, left, below)?, sibling)
    } else {
        node_hash(sibling, &root_from_path(leaf, index - left, size - left, below)?)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_path_leads_to_the_root_from_its_own_place_only() {
        for size in 1..40_u64 {
            let leaves: Vec<Hash> = (0..size).map(|n| leaf_hash(&n.to_be_bytes())).collect();
            for (index, leaf) in leaves.iter().enumerate() {
                let siblings = path(&leaves, index);
                assert_eq!(root_and_paths(&leaves).1[index], siblings);
                for place in 0..=size {
                    let holds = root_from_path(*leaf, place, size, &siblings) == Some(root(&leaves));
                    assert_eq!(holds, place == index as u64);
                }
            }
        }
    }

    #[test]
    fn the_empty_leaf_has_the_published_hash() {
        assert_eq!(leaf_hash(b"").to_string(), "6e340b9cffb37a989ca544e6bb780a2c78901d3fb33738768511a30617afa01d");
    }
}
