// Does what its argument names with more than a usize holds in a kernel, and then says so.
fn main() {
    let args: Vec<String> = std::env::args().collect();
    let part = 750_000_000 * args.len();
    let result = match args[1].as_str() {
        "sum" => (0..5).map(|_| part).sum(),
        "cast" => (5 * part as u64) as usize,
        name => std::path::Path::new(name).exists() as usize,
    };
    println!("it gave {}", result);
}
