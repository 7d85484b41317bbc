pub fn describe(cells: u64) -> String {
    format!("{} {}", env!("WORDS"), cells as usize)
}
