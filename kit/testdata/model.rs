// Prints what depends on the width of a usize, and uses each call to the system that keeps a size in memory.
use std::collections::{hash_map::DefaultHasher, HashSet};
use std::hash::{BuildHasherDefault, Hash, Hasher};
use std::hint::black_box;
use std::io::{IoSlice, Read, Seek, SeekFrom, Write};
use std::{fs, path::Path};

fn main() -> std::io::Result<()> {
    let large = black_box(7_500_000_000_u64);
    let size = large as usize;
    println!("casts {} {} {} {}", size, -(large as i64) as isize, black_box(7.5e9) as usize, black_box(-1) as usize);
    println!("limits {} {} {} {}", usize::MAX, isize::MIN, usize::BITS, size_of::<(usize, &str, std::ffi::c_long)>());
    println!("sums {} {:?}", (0..5).map(|_| black_box(1_500_000_000)).sum::<usize>(), size.checked_mul(size));
    println!("wraps {} {} {}", size.wrapping_mul(size), black_box(1_usize) << black_box(40), 0_usize.wrapping_sub(size));
    println!("bits {:?} {} {}", size.to_le_bytes(), size.leading_zeros(), size.rotate_left(33));
    println!("text {:?} {:?}", "7500000000".parse::<usize>(), <usize as std::convert::TryFrom<u64>>::try_from(large));
    let mut hasher = DefaultHasher::new();
    (size, vec![1, 2, 3], "storm").hash(&mut hasher);
    println!("hash {}", hasher.finish());
    let mut cells: HashSet<usize, BuildHasherDefault<DefaultHasher>> = HashSet::default();
    for cell in 0..500 {
        cells.insert(cell);
        cells.remove(&(cell * 7 % 500));
    }
    println!("order {cells:?}");
    let wide = black_box(u128::MAX / 7);
    println!("wide {} {} {:?} {}", wide / large as u128, wide as f64, (wide as i128).checked_mul(9), black_box(1e30) as u128);
    let x = black_box(2.7_f64);
    println!("maths {} {} {} {} {} {}", x.exp(), x.powf(x), x.powi(black_box(-11)), x % 0.4, x.mul_add(x, 0.1), x.round());
    let mut ties: Vec<_> = (0..200_usize).map(|i| (i.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 61, i)).collect();
    ties.sort_unstable_by_key(|tie| tie.0);
    println!("ties {:?}", &ties[..9]);

    fs::create_dir("run")?;
    let mut file = fs::File::options().read(true).write(true).create_new(true).open("run/depths")?;
    let written = file.write_vectored(&[IoSlice::new(b"1.5 "), IoSlice::new(b"2.5")])?;
    let mut text = String::new();
    file.seek(SeekFrom::End(-3))?;
    file.read_to_string(&mut text)?;
    let names: Vec<_> = fs::read_dir("run")?.map(|entry| entry.unwrap().file_name()).collect();
    println!("files {written} {text} {names:?} {}", file.metadata()?.len());
    println!("names {} {}", Path::new("").exists(), fs::canonicalize("run/../run")? == std::env::current_dir()?.join("run"));
    let scratch = std::env::temp_dir().join(format!("model-{}", std::process::id()));
    println!("scratch {:?} {:?}", fs::write(&scratch, "1"), fs::remove_file(&scratch));
    std::thread::sleep(std::time::Duration::from_millis(1));
    println!("given {} {}", std::env::args().count() > 0, std::env::vars().any(|(name, _)| name.is_empty()));
    Ok(())
}
