fn main() {
    println!("cargo:rustc-env=WORDS=it gave");
}
