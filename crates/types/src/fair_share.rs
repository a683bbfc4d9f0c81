/// The highest cap on each demand under which they all fit the capacity, which gives max-min fair shares.
pub fn water_level(capacity: u32, demands: &mut [u32]) -> u32 {
    demands.sort_unstable();
    let mut left = capacity;
    for (served, &demand) in demands.iter().enumerate() {
        let even_share = left / (demands.len() - served) as u32;
        if demand > even_share {
            return even_share;
        }
        left -= demand;
    }
    capacity
}
