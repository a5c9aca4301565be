//! One attempt at one fragment.
