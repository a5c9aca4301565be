//! The defaults are Berth's. The rest are baselines to measure them against, and overrides for tests.

use std::fmt;
use std::str::FromStr;

use berth_types::{Code, Error};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Policy {
    pub choice: Choice,
    pub width: Width,
    pub skew_splitting: SkewSplitting,
    /// Whether popular buckets are also read from their read replicas.
    pub uses_read_replicas: bool,
    /// Whether a heavy fragment gives less to workers whose processors have proved slower.
    pub uses_speed_factors: bool,
}

impl Default for Policy {
    fn default() -> Policy {
        let (choice, width, skew_splitting) = Default::default();
        Policy { choice, width, skew_splitting, uses_read_replicas: true, uses_speed_factors: true }
    }
}

/// An enum whose first variant is its default, read from and shown as the given words.
macro_rules! setting {
    ($(#[$doc:meta])* $name:ident { $($(#[$variant_doc:meta])* $variant:ident = $word:literal,)+ }) => {
        $(#[$doc])*
        #[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
        pub enum $name {
            #[default]
            $($(#[$variant_doc])* $variant,)+
        }

        impl FromStr for $name {
            type Err = Error;

            fn from_str(word: &str) -> Result<$name, Error> {
                match word.to_ascii_lowercase().as_str() {
                    $($word => Ok($name::$variant),)+
                    _ => Err(Code::InvalidData.error(format!("'{word}' is not one of {}", [$($word),+].join(", ")))),
                }
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(match self {
                    $($name::$variant => $word,)+
                })
            }
        }
    };
}

setting!(
    /// How one of a bucket's replicas is chosen.
    Choice {
        /// The one that would finish first, counting every choice made so far.
        Tracked = "tracked",
        Random = "random",
        /// The one with the least backlog, counting no choice, and of equals the first. It herds.
        LeastLoaded = "least_loaded",
    }
);

setting!(
    /// How many workers a fragment uses.
    Width {
        /// As many as its cost pays for.
        Auto = "auto",
        Widest = "widest",
        Narrowest = "narrowest",
    }
);

setting!(
    /// Which partitions are divided into skew splits, where the fragment allows it.
    SkewSplitting {
        /// Those that would hold up the rest.
        Auto = "auto",
        Off = "off",
        /// The largest few dozen however small they are, and onto read replicas too.
        Always = "always",
    }
);
