//! Which workers should be the keepers.

use berth_types::Zone;
use itertools::Itertools;

const KEEPERS_MAX: usize = 5;

#[derive(Debug, Clone, Copy)]
pub struct Candidate {
    pub zone: Zone,
    pub is_keeper: bool,
    /// It is taken only if no other would spread the keepers as well.
    pub is_away: bool,
}

/// The places in `candidates` of up to five, ascending. If there are three zones, a majority is left without any one of them.
pub fn choose(candidates: &[Candidate]) -> Vec<usize> {
    let merit = |&place: &usize| (candidates[place].is_away, !candidates[place].is_keeper, place);
    let zones = (0..candidates.len()).sorted_by_key(merit).into_group_map_by(|&place| candidates[place].zone);
    let by_turn = zones.values().flat_map(|zone| zone.iter().copied().enumerate());
    let mut chosen =
        by_turn.k_smallest_by_key(KEEPERS_MAX, |(turn, place)| (*turn, merit(place))).collect_vec();
    while zones.len() >= 3 && chosen.last().is_some_and(|(turn, _)| 2 * (turn + 1) >= chosen.len()) {
        chosen.pop();
    }
    chosen.into_iter().map(|(_, place)| place).sorted().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chosen(zones: &[u16], keepers: &[usize], away: &[usize]) -> Vec<usize> {
        let candidate = |(place, &zone)| Candidate {
            zone: Zone(zone),
            is_keeper: keepers.contains(&place),
            is_away: away.contains(&place),
        };
        choose(&zones.iter().enumerate().map(candidate).collect_vec())
    }

    #[test]
    fn no_zone_of_three_has_half_of_the_keepers() {
        assert_eq!(chosen(&[0, 1, 2, 0, 1, 2, 0], &[], &[]), [0, 1, 2, 3, 4]);
        assert_eq!(chosen(&[0, 1, 2, 0], &[], &[]), [0, 1, 2]);
        assert_eq!(chosen(&[0, 0, 0, 0, 1, 2], &[], &[]), [0, 4, 5]);
        assert_eq!(chosen(&[0; 7], &[], &[]), [0, 1, 2, 3, 4]);
    }

    #[test]
    fn a_keeper_stays_unless_it_is_away_and_another_spreads_them_as_well() {
        let (zones, keepers) = ([0, 1, 2, 0, 1, 2], [1, 2, 3, 4, 5]);
        assert_eq!(chosen(&zones, &keepers, &[]), keepers);
        assert_eq!(chosen(&zones, &keepers, &[4]), [0, 1, 2, 3, 5]);
        assert_eq!(chosen(&zones[..3], &[0, 1, 2], &[1]), [0, 1, 2]);
    }
}
