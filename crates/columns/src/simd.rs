//! Compiles a loop for several instruction sets, and runs the best that the processor has.

/// Runs `$body` with the widest vectors that the processor has.
///
/// Only what is inlined into it gains. So write `for` loops over zipped slices, with wrapping arithmetic, into room that
/// was made before: `collect` and `extend` may stay calls.
#[macro_export]
macro_rules! simd {
    ($body:expr) => {
        $crate::vectorised(
            #[inline(always)]
            || $body,
        )
    };
}

/// See [`simd!`].
#[inline(always)]
#[allow(unsafe_code)]
pub fn vectorised<T>(work: impl FnOnce() -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    {
        macro_rules! return_if_it_has {
            ($($feature:tt),*) => {{
                $(#[target_feature(enable = $feature)])*
                fn with_features<T>(work: impl FnOnce() -> T) -> T {
                    work()
                }
                if $(std::arch::is_x86_feature_detected!($feature))&&* {
                    // SAFETY: the processor has every feature that the function was compiled for.
                    return unsafe { with_features(work) };
                }
            }};
        }
        // Those without VBMI2 are the early ones, which slow their clock for AVX-512.
        return_if_it_has!("avx512bw", "avx512dq", "avx512vl", "avx512vbmi2", "bmi1", "bmi2", "popcnt");
        return_if_it_has!("avx2", "bmi1", "bmi2", "popcnt");
    }
    work()
}

/// Asks for the cache line at `address`. It reads nothing, so it never waits.
#[inline(always)]
#[allow(unsafe_code, unused_variables)]
pub fn prefetch<T>(address: *const T) {
    // SAFETY: a prefetch is a hint, which never faults whatever the address, and every x86-64 has SSE.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
}
