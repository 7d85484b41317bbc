fn main() {
    match std::env::args().nth(1).unwrap().as_str() {
        "hoard" => drop(std::hint::black_box(vec![1_u8; (1 << 32) + 8])),
        count => println!("{}", cells::describe(count.parse().unwrap())),
    }
}
