//! A seeded sweep of changes of staff. After each, every machine is lost in turn, and every confirmed item must still open,
//! or `status` must fail. It opens the stored files itself, with the keys that are on the other machines.

use std::collections::BTreeSet;
use std::fs::{self, File};

use alibi_base::Home;
use alibi_parcel::Parcel;
use rand::prelude::*;

use crate::{Newsroom, STORY, files_under};

const STORIES: [&str; 2] = [STORY, "mines"];
const BUREAU: &str = "site";
const SENDER: &str = "ana";

#[derive(Clone)]
struct Editor {
    name: String,
    home: String,
    stick: Option<String>,
    stories: BTreeSet<&'static str>,
    ever: BTreeSet<&'static str>,
}

#[derive(Debug, Clone, Copy)]
enum Step {
    Post,
    Hire,
    Leave,
    Move,
    LoseLaptop,
    ReplaceSpare,
    Restore,
}

struct Sweep {
    room: Newsroom,
    random: StdRng,
    editors: Vec<Editor>,
    /// Every folder that has had a key.
    machines: Vec<String>,
    items: Vec<String>,
}

fn options(stories: &BTreeSet<&str>) -> String {
    Vec::from_iter(stories.iter().map(|story| format!("--story {story}"))).join(" ")
}

impl Sweep {
    fn must(&self, line: &str) -> String {
        eprintln!("  alibi {line}");
        self.room.run_until(line, |ran| ran.code == Some(0)).out
    }

    fn key(&self, machine: &str) -> alibi_base::Identity {
        Home::new(self.room.path(machine)).identity().unwrap()
    }

    fn new_machine(&mut self, kind: &str) -> String {
        self.machines.push(format!("{kind}-{}", self.machines.len()));
        self.machines.last().unwrap().clone()
    }

    fn destroy(&self, machine: &str) {
        eprintln!("  {machine} is gone");
        fs::remove_dir_all(self.room.path(machine)).unwrap();
    }

    fn fetch(&self, editor: &Editor) {
        eprintln!("  {} fetches", editor.home);
        self.room
            .until(&format!("desk fetch --home {}", editor.home), |told| told["troubles"] == serde_json::json!([]));
    }

    /// Each item, with a machine whose loss would lose it.
    fn exposed(&self) -> Vec<(String, String)> {
        let (members, stored) =
            (self.room.run_until("admin members", |it| it.code == Some(0)).out, files_under(&self.room.path(BUREAU)));
        let is_present =
            |it: &&String| self.room.path(it).exists() && members.contains(&self.key(it).public().to_string());
        let (present, mut exposed) = (Vec::from_iter(self.machines.iter().filter(is_present)), Vec::new());
        for item in &self.items {
            let named = |kind: &str| {
                let start = format!("file-{kind}-{item}");
                stored.iter().filter(move |path| path.file_name().unwrap().to_string_lossy().starts_with(&start))
            };
            let keys = Vec::from_iter(named("key").filter_map(|path| fs::read(path).ok()));
            let opens = |machine: &str| {
                let open =
                    |file| Parcel::open_with(file, &self.key(machine), &keys).is_ok_and(|mut it| it.check().is_ok());
                named("item").any(|path| File::open(path).is_ok_and(open))
            };
            let mut ways =
                Vec::from_iter(self.room.path(&format!("{SENDER}/outbox/{item}")).exists().then(|| vec![SENDER]));
            for machine in present.iter().map(|it| it.as_str()) {
                ways.extend(
                    self.room.path(&format!("{machine}/items/{item}/message.txt")).exists().then(|| vec![machine]),
                );
                ways.extend(opens(machine).then(|| vec![machine, BUREAU]));
            }
            assert!(!ways.is_empty(), "{item} is lost");
            let needed = ways[0].iter().filter(|machine| ways.iter().all(|way| way.contains(machine)));
            exposed.extend(needed.map(|machine| (item.clone(), machine.to_string())));
        }
        exposed
    }

    /// Returns whether any item is exposed.
    fn check(&self) -> bool {
        let exposed = self.exposed();
        if !exposed.is_empty() {
            let names_it = |ran: &crate::Ran| ran.code == Some(0) || ran.out.contains("[items_at_risk]");
            assert_eq!(self.room.run_until("status", names_it).code, Some(1), "status passes, with {exposed:?}");
        }
        !exposed.is_empty()
    }

    fn order(&self, words: &[&str]) {
        eprintln!("  alibi admin {words:?}");
        let ran = self.room.network.run(&[&["admin"], words].concat());
        assert!(!self.check() || ran.err.contains("Warning"), "the order says nothing: {ran:?}");
        ran.ok();
    }

    fn hire(&mut self, name: Option<String>, stories: BTreeSet<&'static str>) {
        let home = self.new_machine("laptop");
        let name = name.unwrap_or_else(|| home.clone());
        self.must(&format!("admin add-editor {name} {} --out {home}", options(&stories)));
        self.editors.push(Editor { name, home, stick: None, ever: stories.clone(), stories });
        if self.random.random_bool(0.7) {
            self.new_spare(self.editors.len() - 1);
        }
    }

    fn new_spare(&mut self, who: usize) {
        let stick = self.new_machine("stick");
        let told = self.must(&format!("desk spare --home {} --out {stick}", self.editors[who].home));
        self.editors[who].stick = Some(stick);
        if let Some(line) = told.lines().find_map(|line| line.strip_prefix("  alibi admin ")) {
            self.order(&Vec::from_iter(line.split(' ')));
            self.fetch(&self.editors[who]);
        }
    }

    fn give(&mut self, who: usize, stories: BTreeSet<&'static str>) {
        let editor = &mut self.editors[who];
        editor.ever.extend(&stories);
        editor.stories = stories;
        let line =
            format!("stories {} {}", self.key(&self.editors[who].home).public(), options(&self.editors[who].stories));
        self.order(&Vec::from_iter(line.split(' ')));
    }

    /// Another key may have to hand over what this one cannot, so it may fail for that.
    fn hand_over(&self, machine: &str, stories: &BTreeSet<&str>) {
        for story in stories {
            eprintln!("  {machine} hands {story} over");
            let is_over = |ran: &crate::Ran| ran.code == Some(0) || ran.out.contains("NOT HANDED OVER");
            self.room.run_until(&format!("desk hand-over --home {machine} --story {story}"), is_over);
        }
    }

    /// Does what `status` says, if it fails. Then no item may be exposed.
    fn mend(&mut self) {
        let is_well = |room: &Newsroom| {
            let has_judged =
                |ran: &crate::Ran| ran.code == Some(0) || ran.out.contains("whose senders may have dropped");
            room.run_until("status", has_judged).code == Some(0)
        };
        if !is_well(&self.room) {
            self.editors.iter().for_each(|editor| self.fetch(editor));
        }
        if !is_well(&self.room) {
            for who in 0..self.editors.len() {
                if self.editors[who].stick.is_none() {
                    self.new_spare(who);
                }
            }
            self.must("status");
        }
        assert_eq!(self.exposed(), []);
    }

    fn take(&mut self, step: Step) {
        let (who, story) = (self.random.random_range(..self.editors.len()), *STORIES.choose(&mut self.random).unwrap());
        let editor = self.editors[who].clone();
        match step {
            Step::Post => {
                let story = editor.stories.iter().choose(&mut self.random).unwrap();
                self.items
                    .push(self.must(&format!("post --home ana --story {story} --later --message news")).trim().into());
                self.must("outbox --home ana");
                self.fetch(&editor);
                self.must("inbox backup --folder site/a --stores stores.toml --to backup");
            }
            Step::Hire => self.hire(None, [story].into()),
            Step::Move => self.give(who, [STORIES[usize::from(editor.stories.contains(STORY))]].into()),
            Step::Leave => {
                self.give(who, editor.ever.clone());
                self.editors.remove(who);
                if editor.ever.iter().any(|story| self.editors.iter().all(|other| !other.stories.contains(story))) {
                    self.hire(None, editor.ever.clone());
                }
                self.hand_over(&editor.home, &editor.ever);
                for machine in [&editor.home].into_iter().chain(&editor.stick) {
                    self.order(&["revoke", &self.key(machine).public().to_string()]);
                    self.destroy(machine);
                }
            }
            Step::LoseLaptop => {
                self.editors.remove(who);
                self.destroy(&editor.home);
                self.order(&["revoke", &editor.name]);
                self.hire(Some(editor.name.clone()), editor.ever.clone());
                editor.stick.iter().for_each(|stick| self.hand_over(stick, &editor.ever));
                self.order(&["revoke", &format!("{}'s spare", editor.name)]);
                editor.stick.iter().for_each(|stick| self.destroy(stick));
                let members = self.must("admin members");
                let stick = self.editors.last().unwrap().stick.as_ref();
                assert!(
                    stick.is_none_or(|it| members.contains(&self.key(it).public().to_string())),
                    "her new spare is revoked"
                );
            }
            Step::ReplaceSpare => {
                if let Some(stick) = &editor.stick {
                    let key = self.key(stick).public().to_string();
                    self.destroy(stick);
                    if self.random.random() {
                        self.order(&["revoke", &key]);
                    }
                }
                self.new_spare(who);
            }
            Step::Restore => {
                self.room.network.kill("inbox");
                self.destroy(BUREAU);
                self.room.start_inbox();
                self.room.run_until("status", |ran| ran.out.contains("items_lost"));
                self.must("inbox restore --folder site/a --stores stores.toml --from backup");
                self.must(&format!(
                    "inbox lost --accept --home {}",
                    self.room.network.home_of("endpoint-7400").display()
                ));
                self.editors.iter().for_each(|editor| self.fetch(editor));
            }
        }
        self.must("outbox --home ana");
        self.check();
        self.mend();
    }
}

/// `STAFFING_SEED` draws another sweep, and `STAFFING_STEPS` narrows it to the changes that it names.
#[test]
fn no_change_of_staff_leaves_an_item_on_one_machine_unless_status_fails() {
    let seed = std::env::var("STAFFING_SEED").map_or(1, |seed| seed.parse().unwrap());
    let stories = BTreeSet::from([STORY]);
    let edna = Editor { name: "edna".into(), home: "edna".into(), stick: None, ever: stories.clone(), stories };
    let (room, random) = (Newsroom::start(), StdRng::seed_from_u64(seed));
    let mut sweep = Sweep { room, random, editors: vec![edna], machines: vec!["edna".into()], items: Vec::new() };
    let changes = [Step::Hire, Step::Leave, Step::Move, Step::LoseLaptop, Step::ReplaceSpare, Step::Restore];
    let mut steps = [&changes[..], &changes, &[Step::Post; 3]].concat();
    steps.retain(|step| std::env::var("STAFFING_STEPS").map_or(true, |only| only.contains(&format!("{step:?}"))));
    steps.shuffle(&mut sweep.random);
    for step in [Step::Post].into_iter().chain(steps) {
        eprintln!("{step:?}");
        sweep.take(step);
    }
}
