//! Whether a proof may rest on this machine's clock.
//!
//! A hypervisor can stop its guest's clocks and then run them fast, which nothing inside the guest can see. So her
//! own clock counts only where the system shows that there is no hypervisor. Whatever cannot be read is a doubt, and a
//! doubt costs only what [`Timing::Echo`] costs.

use std::path::Path;

use alibi_proof::Timing;

/// The clock sources that are counters of an x86 machine's own hardware.
const HARDWARE_COUNTERS: [&str; 4] = ["tsc", "tsc-early", "hpet", "acpi_pm"];
/// A hypervisor can be told to hide from the processor's flags, and then still supplies the firmware.
const VIRTUAL_FIRMWARE: [&str; 14] = [
    "virtual",
    "qemu",
    "kvm",
    "bochs",
    "seabios",
    "ovmf",
    "edk ii",
    "vmware",
    "innotek",
    "xen",
    "parallels",
    "bhyve",
    "amazon ec2",
    "google compute",
];

/// One that is also given a real machine's firmware tables still makes up devices: those of Red Hat, QEMU, VMware, VirtualBox,
/// Xen and Parallels.
const VIRTUAL_DEVICE_MAKERS: [&str; 7] = ["0x1af4", "0x1b36", "0x1234", "0x15ad", "0x80ee", "0x5853", "0x1ab8"];

/// What Linux always calls the process namespace that it starts with.
const HOSTS_PROCESSES: &str = "pid:[4026531836]";

/// How to time her first stage on this machine. `is_stated` if she has said that it is steady.
pub fn timing(is_stated: bool) -> Timing {
    let is_steady = || is_stated || processor_shows_no_hypervisor() && is_physical(Path::new("/"));
    if alibi_net::clock::MAY_TIME_PROOFS && is_steady() { Timing::Own } else { Timing::Echo }
}

#[cfg(target_arch = "x86_64")]
fn processor_shows_no_hypervisor() -> bool {
    const HYPERVISOR_PRESENT: u32 = 1 << 31;
    std::arch::x86_64::__cpuid(1).ecx & HYPERVISOR_PRESENT == 0
}

/// No other processor tells a program that there is none.
#[cfg(not(target_arch = "x86_64"))]
fn processor_shows_no_hypervisor() -> bool {
    false
}

/// Whether all that the kernel mounted under `root` says is what a physical machine's would.
fn is_physical(root: &Path) -> bool {
    let shows = |path: &str, is_so: &dyn Fn(&str) -> bool| {
        std::fs::read_to_string(root.join(path)).is_ok_and(|text| is_so(text.to_lowercase().trim()))
    };
    let has_no_flag = |text: &str| {
        let mut flags = text.lines().filter(|line| line.starts_with("flags")).peekable();
        flags.peek().is_some() && flags.flat_map(str::split_whitespace).all(|flag| flag != "hypervisor")
    };
    let are_hardware =
        |text: &str| !text.is_empty() && text.split_whitespace().all(|it| HARDWARE_COUNTERS.contains(&it));
    let is_real = |text: &str| !text.is_empty() && VIRTUAL_FIRMWARE.iter().all(|name| !text.contains(name));
    let is_real_device = |device: std::fs::DirEntry| {
        let path = |file| format!("sys/bus/pci/devices/{}/{file}", device.file_name().display());
        ["vendor", "subsystem_vendor"]
            .into_iter()
            .all(|file| shows(&path(file), &|maker| !maker.is_empty() && !VIRTUAL_DEVICE_MAKERS.contains(&maker)))
    };
    shows("proc/cpuinfo", &has_no_flag)
        && root.join("sys/bus/pci/devices").read_dir().is_ok_and(|mut all| all.all(|it| it.is_ok_and(is_real_device)))
        // A container can be frozen, and restored with clocks that go on from where they stopped.
        && root.join("proc/self/ns/pid").read_link().is_ok_and(|name| name == Path::new(HOSTS_PROCESSES))
        // Xen's oldest kind of guest has neither the flag nor firmware.
        && root.join("sys/hypervisor/type").try_exists().is_ok_and(|is_there| !is_there)
        && ["current", "available"]
            .iter()
            .all(|which| shows(&format!("sys/devices/system/clocksource/clocksource0/{which}_clocksource"), &are_hardware))
        && ["sys_vendor", "product_name", "bios_vendor"].iter().all(|it| shows(&format!("sys/class/dmi/id/{it}"), &is_real))
}

#[cfg(test)]
mod tests {
    use super::*;

    const CURRENT: &str = "sys/devices/system/clocksource/clocksource0/current_clocksource";
    const AVAILABLE: &str = "sys/devices/system/clocksource/clocksource0/available_clocksource";
    const LAPTOP: [(&str, &str); 8] = [
        ("sys/bus/pci/devices/0000:00:00.0/vendor", "0x8086\n"),
        ("sys/bus/pci/devices/0000:00:00.0/subsystem_vendor", "0x17aa\n"),
        ("proc/cpuinfo", "processor\t: 0\nflags\t\t: fpu tsc vmx\n"),
        (CURRENT, "tsc\n"),
        (AVAILABLE, "tsc hpet acpi_pm \n"),
        ("sys/class/dmi/id/sys_vendor", "LENOVO\n"),
        ("sys/class/dmi/id/product_name", "21CB\n"),
        ("sys/class/dmi/id/bios_vendor", "LENOVO\n"),
    ];

    fn is_taken_for_physical<'a>(files: impl IntoIterator<Item = (&'a str, &'a str)>) -> bool {
        is_so_in(HOSTS_PROCESSES, files)
    }

    fn is_so_in<'a>(namespace: &str, files: impl IntoIterator<Item = (&'a str, &'a str)>) -> bool {
        let root = tempfile::tempdir().unwrap();
        std::fs::create_dir_all(root.path().join("proc/self/ns")).unwrap();
        std::os::unix::fs::symlink(namespace, root.path().join("proc/self/ns/pid")).unwrap();
        for (path, text) in files {
            let path = root.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        is_physical(root.path())
    }

    #[test]
    fn any_one_sign_of_a_hypervisor_or_of_a_clock_in_software_is_enough() {
        assert!(is_taken_for_physical(LAPTOP));
        for sign in [
            ("proc/cpuinfo", "flags\t\t: fpu tsc hypervisor\n"),
            ("sys/hypervisor/type", "xen\n"),
            ("sys/bus/pci/devices/0000:00:00.0/subsystem_vendor", "0x1af4\n"),
            (CURRENT, "jiffies\n"),
            (AVAILABLE, "tsc kvm-clock\n"),
            ("sys/class/dmi/id/product_name", "VirtualBox\n"),
            ("sys/class/dmi/id/sys_vendor", "QEMU\n"),
            ("sys/class/dmi/id/bios_vendor", "SeaBIOS\n"),
        ] {
            assert!(!is_taken_for_physical(LAPTOP.into_iter().chain([sign])), "{sign:?}");
        }
    }

    #[test]
    fn a_container_on_a_physical_machine_is_a_doubt() {
        assert!(!is_so_in("pid:[4026532845]", LAPTOP));
    }

    #[test]
    fn whatever_is_missing_or_empty_is_a_doubt() {
        for (path, _) in LAPTOP {
            assert!(!is_taken_for_physical(LAPTOP.into_iter().filter(|(it, _)| *it != path)), "{path}");
            assert!(!is_taken_for_physical(LAPTOP.into_iter().chain([(path, "")])), "{path}");
        }
    }
}
