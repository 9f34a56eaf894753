//! Fetching state before it is needed.

const CACHE_LINE_BYTES: usize = 64;

/// Has the processor fetch all of a value at once. Code that meets it cold would wait for one line after another.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    for offset in (0..size_of_val(value)).step_by(CACHE_LINE_BYTES) {
        branches::prefetch_read_data::<_, 0>(start.wrapping_add(offset));
    }
}
