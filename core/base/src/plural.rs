//! A count with its noun, for messages.

use std::fmt::Display;

/// `1 item` or `2 items`.
pub fn counted<N: Display + PartialEq + From<u8>>(count: N, noun: &str) -> String {
    counted_as(count, noun, &format!("{noun}s"))
}

/// For words that change by more than an `s`, such as `item is` and `items are`.
pub fn counted_as<N: Display + PartialEq + From<u8>>(count: N, one: &str, others: &str) -> String {
    format!("{count} {}", if count == 1.into() { one } else { others })
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_one_is_singular() {
        assert_eq!([0, 1, 21].map(|count| super::counted(count, "item")), ["0 items", "1 item", "21 items"]);
    }
}
